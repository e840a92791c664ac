// Numbers as people read them. What is not known is a dash.

const known = (format) => (value) => (value == null || Number.isNaN(value) ? "–" : format(value));
const short = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

export const sum = (values) => values.reduce((total, value) => total + (value ?? 0), 0);
export const count = known((n) => short.format(n < 10 ? Math.round(n * 10) / 10 : Math.round(n)));
export const rate = known((n) => `${count(n)}/s`);
export const plural = (n, noun) => `${n} ${noun}${n === 1 ? "" : "s"}`;

/** A range of offsets, given the one after its last. */
export const offsets = (from, end) => (from === end - 1 ? `${from}` : `${from ?? "?"} to ${end - 1}`);

export const bytes = known((n) => {
  const power = Math.min(4, Math.floor(Math.log2(Math.max(n, 1)) / 10));
  return `${Number((n / 1024 ** power).toPrecision(3))} ${["B", "KiB", "MiB", "GiB", "TiB"][power]}`;
});

export const duration = known((ms) => {
  const units = [[86_400_000, "days"], [3_600_000, "h"], [60_000, "min"], [1000, "s"]];
  const [size, unit] = units.find(([size]) => Math.abs(ms) >= size) ?? [1, "ms"];
  return `${Number((ms / size).toFixed(Math.abs(ms / size) < 10 ? 1 : 0))} ${unit}`;
});

/** In UTC. An event's time can be any number, and one that is no date is shown as it is. */
export const moment = known((ms) =>
  ms >= 0 && ms < 253_402_300_800_000 ? new Date(ms).toISOString().replace("T", " ") : `${ms}`);

export const clock = known((ms) => moment(ms).replace(/^\S+ (\S{8}).*/, "$1"));
