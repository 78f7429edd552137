export function printDistribution(name: string, values: number[]) {
  const sorted = [...values].sort((left, right) => left - right);
  const format = (quantile: number) => sorted[Math.ceil(quantile * sorted.length) - 1]!.toFixed(0);
  console.log(`${name}: median ${format(0.5)}, p95 ${format(0.95)}, max ${format(1)} (n = ${values.length})`);
}
