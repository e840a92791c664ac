//! Upserting rows that are each made of one record. Of a key's rows, the one that was logged last is shown.

use smol_str::SmolStr;
use tagline_stream::{Data, Out, Process, Stream, Table};

use super::arrival::Arrival;
use super::expiry::{KeyExpiry, Ttl, reached, timer_time};
use super::input::Input;
use super::sink::{ARRIVALS, Encoder, Shown, Upsert};
use crate::value::Value;

/// What a row brings of its record's place in the log.
pub(super) trait Place: Data + Copy {
    const HAS_OFFSET: bool;

    fn new(arrival: Arrival, offset: i64) -> Self;

    fn parts(self) -> (Arrival, i64);
}

/// This is enough if each partition's rows come in their order.
impl Place for Arrival {
    const HAS_OFFSET: bool = false;

    fn new(arrival: Arrival, _: i64) -> Self {
        arrival
    }

    fn parts(self) -> (Arrival, i64) {
        (self, 0)
    }
}

impl Place for (Arrival, i64) {
    const HAS_OFFSET: bool = true;

    fn new(arrival: Arrival, offset: i64) -> Self {
        (arrival, offset)
    }

    fn parts(self) -> (Arrival, i64) {
        self
    }
}

/// The upserts for `rows`, which end in their [arrival](crate::plan::Node::append_arrival).
pub(super) fn show<P: Place>(
    rows: Input,
    mut encoder: Encoder,
    stream: &str,
    ttl: Ttl,
) -> Stream<Upsert> {
    let upserts = rows.convert(move |row| {
        let [.., Value::Integer(offset), Value::Integer(partition), Value::Integer(logged)] =
            row[..]
        else {
            unreachable!("the arrival has been appended")
        };
        let place = P::new(Arrival { partition, logged }, offset);
        Ok(((encoder.key(row)?, Some(encoder.value(row)?)), place))
    });
    upserts.into_rows().key_by(|((key, _), _)| key.clone()).ahead().process(|state| {
        state.divide_by_key();
        LastLogged::<P> {
            shown: Shown::new(state, stream, None),
            times: state.table(ARRIVALS).on_demand(),
            expiry: KeyExpiry::new(state, stream, ttl),
            offsets: P::HAS_OFFSET.then(|| state.annexed_table(ARRIVALS)),
            places: std::marker::PhantomData,
        }
    })
}

struct LastLogged<P> {
    shown: Shown,
    times: Table<SmolStr, Arrival>,
    expiry: KeyExpiry<SmolStr>,
    /// The partition and the offset of each key's row. It is an annex, so that `times` suits any query.
    offsets: Option<Table<(SmolStr, ()), (i64, i64)>>,
    places: std::marker::PhantomData<P>,
}

impl<P> LastLogged<P> {
    fn forget(&mut self, key: &SmolStr) {
        self.shown.set(key, None);
        self.times.remove(key);
        self.offsets.iter_mut().for_each(|it| _ = it.remove(&(key.clone(), ())));
    }

    /// Notes the offset of a row that would replace its key's. Says no if that one is after it in its partition.
    fn admit_offset(&mut self, key: &SmolStr, partition: i64, offset: i64) -> bool {
        let Some(offsets) = &mut self.offsets else { return true };
        let mut last = offsets.entry(&(key.clone(), ()));
        let is_later = last.0 != partition || last.1 <= offset;
        if is_later {
            *last = (partition, offset);
        }
        is_later
    }
}

impl<P: Place> Process for LastLogged<P> {
    type Key = SmolStr;
    type In = (Upsert, P);
    type Out = Upsert;

    fn prefetch(&mut self, key: &SmolStr, _: &Self::In) {
        self.prefetch_timer(key);
    }

    fn prefetch_timer(&mut self, key: &SmolStr) {
        self.shown.rows.prefetch(key);
        self.times.prefetch(key);
    }

    fn on_timer(&mut self, key: &SmolStr, out: &mut Out<'_, Upsert>) {
        if self.expiry.expires_at_timer(key, timer_time(out)) {
            self.forget(key);
        }
    }

    fn on_event(&mut self, key: &SmolStr, (upsert, place): Self::In, out: &mut Out<'_, Upsert>) {
        if self.expiry.expires(key, reached(out)) {
            self.forget(key);
        }
        self.expiry.touch(key, out.time());
        let ((arrival, offset), last) = (place.parts(), *self.times.entry(key));
        if arrival.replaces(last) && self.admit_offset(key, arrival.partition, offset) {
            *self.times.entry(key) = arrival;
            self.shown.on_event(key, upsert, out);
        }
    }
}
