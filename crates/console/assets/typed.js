// Keys and times as people type them.

/** Spaces around what was pasted are dropped. A key that has some is typed in quotes, as JSON shows it. */
export function exactText(typed = "") {
  const text = typed.trim();
  try {
    return text.startsWith('"') ? JSON.parse(text) : text;
  } catch {
    return text;
  }
}

/** What has to be typed for exactly this text. */
export const typedForm = (text) => (text && exactText(text) === text ? text : JSON.stringify(text));

/** The milliseconds since 1970 of a date or a time, which is in UTC unless it says otherwise. NaN if it is neither. */
export function millis(typed) {
  const text = typed.trim().toUpperCase();
  if (/^(\d{10}|\d{13})$/.test(text)) return Number(text.padEnd(13, "0"));
  const form = /^(\d{4}-\d\d-\d\d)(?:[ T](\d\d?:\d\d)(:\d\d(?:\.\d+)?)?)? ?(?:Z|UTC|([+-]\d\d:\d\d))?$/;
  const [, day, minute = "0:00", seconds = "", zone = "Z"] = text.match(form) ?? [];
  // `Date` takes the 30th of February for a day in March.
  const isDay = new Date(day).toJSON()?.startsWith(day);
  return isDay ? Date.parse(`${day}T${minute.padStart(5, "0")}${seconds}${zone}`) : NaN;
}
