//! The session's time zone, which all that one thread binds goes by.

use std::cell::Cell;

use crate::value::{Type, Zone};

thread_local!(static ZONE: Cell<Option<Zone>> = const { Cell::new(None) });

/// Sets it for this thread. There is none for UTC.
pub(crate) fn set_zone(zone: Option<Zone>) {
    ZONE.set(zone);
}

/// The type of `TIMESTAMP_LTZ`. In UTC that is a plain timestamp, so such a plan has no zone.
pub(super) fn instant_type() -> Type {
    ZONE.get().map_or(Type::Timestamp, Type::Zoned)
}
