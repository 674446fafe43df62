const asIntN = BigInt.asIntN.bind(BigInt);

/** The engine's own returns a negative value if the result's top bit is set. */
export function asUintN(bitCount: number, value: bigint) {
  const signed = asIntN(bitCount, value);
  return signed < 0n ? signed + (1n << BigInt(Math.trunc(bitCount))) : signed;
}
