# Mentions and inboxes drop combining marks

**Found by** a model tester, in Chromium.

**Symptom.** "@राहुल", "@สมศักดิ์" and a decomposed "@Zoë" reached nobody, without an error. The users रीना and रानी shared an inbox.

**Cause.** The page and the board accepted only letters and digits in a name, and did not normalize it. A mention ended at its first mark, while an inbox's ID omitted all marks.

**Fix.** A handle keeps the marks of its letters, and is in NFC. It still omits variation selectors, joiners and the dot of a lower-case "İ", so "Bob ❤️" and "İpek" keep their inboxes.
If the handle of release 0.6.0 differs, the page opens that inbox too. It may be the current inbox of another user, so new entries have the field `to`, and only those without it are shown.
Moving the old entries is impossible, because they do not say which of the users they were for.

**Cost.** A second socket for each page whose user has such a name.

**Tests.** `examples/whiteboard/mentions.test.js`, `TestMentionReachesNameWithCombiningMarks`.
