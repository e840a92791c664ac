//! Letting state go once it has not been written for the job's `table.exec.state.ttl`.
//!
//! Only the watermark lets state go, so a row that is dated ahead, or is taken before older ones, wipes nothing. A process
//! that has timers takes its events in an order that depends only on the log, so a replay lets the same state go between
//! the same events. Rows that are timed by the log bring a watermark of the millisecond before their own.
//!
//! Nothing is retracted when it expires, and [`Plan::check_needs`](crate::plan::Plan::check_needs) refuses a query in which
//! that could count a row twice. Three rules keep the operators in agreement all the same:
//!
//! - An operator retracts only what it has given. It records what that is wherever expiry would change the answer.
//! - When it renews state from which it could retract a row, it gives that row again. So the next one keeps it as long.
//! - It passes over the retraction of a row that it has forgotten, which can still come if the two go by event time.
//!
//! A join or a top-N can forget a row sooner than the sink would, and so [tells it](ExpiryNotices).

use tagline_stream::{ClusterFormat, Data, Key, Out, SortedLists, State, Table, Time, Timers};

/// In milliseconds. There is none if state is kept for ever.
pub(super) type Ttl = Option<Time>;

/// One call of a timer lets so many of a key's rows go.
const ROWS_AT_ONCE: usize = 64;

/// The first format whose workers know a change that has [`EXPIRED`](super::flow::EXPIRED).
const NOTICES_FORMAT: u32 = 23;

/// Whether an operator tells the sink of the rows that it can no longer retract. The sink would otherwise keep such a row
/// behind the next one of its key, and show it again when that is deleted.
pub(super) struct ExpiryNotices(pub Option<ClusterFormat>);

impl ExpiryNotices {
    pub fn are_given(&self) -> bool {
        self.0.as_ref().is_some_and(|it| it.has(NOTICES_FORMAT))
    }
}

/// The time for which the timer that is being handled was set.
pub(super) fn timer_time<T>(out: &Out<'_, T>) -> Time {
    out.time().saturating_add(1)
}

/// The time by which state expires for the event that is being handled: its own, as far as the watermark vouches for that.
#[inline]
pub(super) fn reached<T>(out: &Out<'_, T>) -> Time {
    let watermark = out.watermark();
    out.time().clamp(watermark, watermark.saturating_add(1))
}

/// Timers that fire at once if they were set while the time to live was longer.
fn expiry_timers<K: Key>(state: &mut State<K>, name: &str, ttl: Time) -> Timers<K> {
    let mut timers = state.timers(name);
    timers.keep_within(reach(ttl));
    timers
}

/// How far beyond the watermark a timer is set at most. That of a row which is further ahead fires early, and is set again.
fn reach(ttl: Time) -> Time {
    ttl.saturating_add(1)
}

/// When each key was last written.
pub(super) struct KeyExpiry<K>(Option<KeyTimes<K>>);

struct KeyTimes<K> {
    ttl: Time,
    written: Table<K, Time>,
    /// One is set for each key, and set again if the key has been written since.
    timers: Timers<K>,
}

impl<K: Key> KeyExpiry<K> {
    pub fn new(state: &mut State<K>, name: &str, ttl: Ttl) -> Self {
        Self(ttl.map(|ttl| KeyTimes {
            ttl,
            written: state.table(&format!("{name} last written")),
            timers: expiry_timers(state, &format!("{name} expiries"), ttl),
        }))
    }

    pub fn is_on(&self) -> bool {
        self.0.is_some()
    }

    /// Notes that a key is written, and says whether it may have been forgotten before.
    #[inline]
    pub fn touch(&mut self, key: &K, now: Time) -> bool {
        let Some(KeyTimes { ttl, written, timers }) = &mut self.0 else { return false };
        let before = written.get(key).map(|it| *it);
        if before.is_none() {
            timers.set(key, now.saturating_add(*ttl).min(timers.latest()));
        }
        if before < Some(now) {
            written.insert(key, now);
        }
        before.is_none()
    }

    /// Whether the caller must forget this key now.
    #[inline]
    pub fn expires(&mut self, key: &K, now: Time) -> bool {
        let Some(KeyTimes { ttl, written, .. }) = &mut self.0 else { return false };
        let has_expired = written.get(key).is_some_and(|it| it.saturating_add(*ttl) <= now);
        has_expired && written.remove(key).is_some()
    }

    /// The same for any timer of the process.
    pub fn expires_at_timer(&mut self, key: &K, now: Time) -> bool {
        let expires = self.expires(key, now);
        if let Some(KeyTimes { ttl, written, timers }) = &mut self.0
            && let Some(time) = written.get(key)
        {
            timers.set(key, time.saturating_add(*ttl).min(timers.latest()));
        }
        expires
    }
}

/// When each of a key's rows was last added, and how many of it there are. So a key that is never idle is bounded too.
pub(super) struct RowExpiry<K, R>(Option<RowTimes<K, R>>);

struct RowTimes<K, R> {
    ttl: Time,
    rows: Table<(K, R), Copies>,
    /// Each row once, by a time at which it was added.
    queue: SortedLists<K, (Time, R)>,
    /// The time of each key's timer.
    set_for: Table<K, Time>,
    timers: Timers<K>,
}

#[derive(Clone, Copy, serde::Serialize, serde::Deserialize)]
struct Copies {
    count: usize,
    added: Time,
    /// Its time in the queue, which is not kept up to date.
    queued: Time,
}

impl<K: Key, R: Data + Clone + Ord> RowExpiry<K, R> {
    pub fn new(state: &mut State<K>, name: &str, ttl: Ttl) -> Self {
        Self(ttl.map(|ttl| {
            let rows_name = format!("{name} last added");
            let rows = state.table(&rows_name);
            state.divide_by(&rows_name, |(key, _): (K, R)| key);
            RowTimes {
                ttl,
                rows,
                queue: state.sorted_lists(&format!("{name} oldest rows")),
                set_for: state.table(&format!("{name} next expiry")),
                timers: expiry_timers(state, &format!("{name} rows' expiries"), ttl),
            }
        }))
    }

    pub fn is_on(&self) -> bool {
        self.0.is_some()
    }

    /// Notes a row that is added, or with a weight of zero only renewed, or else retracted. Says no if it is not known,
    /// and the caller must then pass over the change.
    #[inline]
    pub fn admit(&mut self, key: &K, row: impl FnOnce() -> R, weight: i8, now: Time) -> bool {
        self.0.as_mut().is_none_or(|it| it.admit(key, row(), weight, now))
    }

    /// Whether it has this row, and that would not have expired by this time.
    pub fn is_live(&mut self, key: &K, row: R, now: Time) -> bool {
        self.0.as_mut().is_some_and(|RowTimes { ttl, rows, .. }| {
            rows.get(&(key.clone(), row)).is_some_and(|it| now < it.added.saturating_add(*ttl))
        })
    }

    /// The rows that the caller must forget now, each with its count.
    #[inline]
    pub fn expire(&mut self, key: &K, now: Time) -> Vec<(R, usize)> {
        self.0.as_mut().map_or(Vec::new(), |it| it.expire(key, now, usize::MAX))
    }

    /// The same for any timer of the process. If there are many, it sets another.
    pub fn expire_at_timer(&mut self, key: &K, now: Time) -> Vec<(R, usize)> {
        let Some(times) = &mut self.0 else { return Vec::new() };
        let is_still_set = |time: Time| time > now && time <= now.saturating_add(reach(times.ttl));
        if times.set_for.get(key).is_none_or(|it| is_still_set(*it)) {
            return Vec::new();
        }
        let expired = times.expire(key, now, ROWS_AT_ONCE);
        match times.queue.first(key, 1).pop() {
            Some((time, _)) => times.set_timer(key, time.saturating_add(times.ttl).max(now)),
            None => _ = times.set_for.remove(key),
        }
        expired
    }
}

impl<K: Key, R: Data + Clone + Ord> RowTimes<K, R> {
    fn set_timer(&mut self, key: &K, time: Time) {
        let time = time.min(self.timers.latest());
        self.set_for.insert(key, time);
        self.timers.set(key, time);
    }

    fn admit(&mut self, key: &K, row: R, weight: i8, now: Time) -> bool {
        let name = (key.clone(), row);
        let mut copies = match self.rows.get(&name).map(|it| *it) {
            Some(copies) => copies,
            None if weight <= 0 => return false,
            None => {
                self.queue.insert(key, (now, name.1.clone()), |it, new| it <= new);
                if self.set_for.get(key).is_none() {
                    self.set_timer(key, now.saturating_add(self.ttl));
                }
                Copies { count: 0, added: now, queued: now }
            }
        };
        copies.count = copies.count.strict_add_signed(weight.into());
        if weight >= 0 {
            copies.added = copies.added.max(now);
        }
        if copies.count > 0 {
            self.rows.insert(&name, copies);
        } else {
            self.rows.remove(&name);
            self.queue.remove(key, |it| (it.0, &it.1).cmp(&(copies.queued, &name.1)));
        }
        true
    }

    /// Looks at up to so many rows.
    fn expire(&mut self, key: &K, now: Time, most: usize) -> Vec<(R, usize)> {
        let (oldest, mut expired) = (now.saturating_sub(self.ttl), Vec::new());
        for _ in 0..most {
            if self.queue.first(key, 1).first().is_none_or(|it| it.0 > oldest) {
                break;
            }
            let name = (key.clone(), self.queue.remove_first(key).expect("it was found").1);
            let copies = self.rows.remove(&name).expect("it is queued");
            if copies.added <= oldest {
                expired.push((name.1, copies.count));
            } else {
                self.rows.insert(&name, Copies { queued: copies.added, ..copies });
                self.queue.insert(key, (copies.added, name.1), |it, new| it <= new);
            }
        }
        expired
    }
}
