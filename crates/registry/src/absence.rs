//! What it means that the registry has no schema with an id: that a record is at fault, or that its schema may be lost.

use std::ops::RangeInclusive;

use tagline_metadata::SchemaAnswer;
use tagline_schema::SchemaId;

use crate::contents::Contents;
use crate::ids::{IdClock, LAST_FOREIGN_ID};

const LOST: &str = "it may have been registered after the backup that was restored, or lost in a recovery. If so, import it under that id";

/// The answer about an id that these contents lack, which are those of the log's end. `can_give_up` says whether the cluster
/// has [that format](tagline_metadata::GIVING_UP_FORMAT).
pub fn judge(contents: &Contents, clock: IdClock, id: SchemaId, can_give_up: bool) -> SchemaAnswer {
    let free = contents.free_ids_around(id);
    let Some(last_lost) = clock.last_lost() else { return SchemaAnswer::Absent(Some(free)) };
    let why = || format!("{LOST}. {}", id.how_to_give_up());
    // A registry that has imported some of another's ids may have lost others. One that has none may have lost its first.
    let has_foreign_ids = contents.schemas.range(..=LAST_FOREIGN_ID).next().is_some();
    let foreign_ids = SchemaId::Id(0)..=SchemaId::Id(LAST_FOREIGN_ID);
    let unused = match (id, contents.given_up_with(id)) {
        (SchemaId::Id(id), _) if id > last_lost => {
            SchemaId::Id(last_lost + 1)..=SchemaId::Id(u32::MAX)
        }
        (_, Some(given_up)) => given_up,
        _ if has_foreign_ids || !foreign_ids.contains(&id) => return SchemaAnswer::Refused(why()),
        _ if can_give_up => return SchemaAnswer::Unlikely((foreign_ids, why())),
        _ => foreign_ids,
    };
    SchemaAnswer::Absent(Some(overlap(unused, free)))
}

fn overlap(
    one: RangeInclusive<SchemaId>,
    other: RangeInclusive<SchemaId>,
) -> RangeInclusive<SchemaId> {
    *one.start().max(other.start())..=*one.end().min(other.end())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::contents::Change;

    #[test]
    fn an_id_that_a_restore_may_have_lost_is_in_no_absence_until_it_is_given_up() {
        let before = IdClock::new(1_800_000_000_000, 0);
        let restored = IdClock::new(before.now_ms, tagline_log::offset_floor(before.now_ms));
        let (mut contents, lost) =
            (Contents::default(), SchemaId::Id(before.next(0, |_| false).unwrap()));
        assert!(matches!(judge(&contents, before, lost, true), SchemaAnswer::Absent(_)));
        for id in [lost, SchemaId::Guid([7; 16])] {
            assert!(matches!(judge(&contents, restored, id, true), SchemaAnswer::Refused(_)));
        }
        for (stray, can_give_up) in [(SchemaId::Id(9), false), (SchemaId::Id(2_000_000_000), true)]
        {
            let SchemaAnswer::Absent(Some(ids)) = judge(&contents, restored, stray, can_give_up)
            else {
                panic!()
            };
            assert!(ids.contains(&stray) && !ids.contains(&lost));
        }
        contents.apply(Change::GiveUp((lost, lost)));
        assert_eq!(judge(&contents, restored, lost, true), SchemaAnswer::Absent(Some(lost..=lost)));
    }

    #[test]
    fn a_restore_may_have_lost_the_first_id_that_was_imported() {
        let now_ms = 1_800_000_000_000;
        let restored = IdClock::new(now_ms, tagline_log::offset_floor(now_ms));
        let (mut contents, id) = (Contents::default(), SchemaId::Id(9));
        let SchemaAnswer::Unlikely((ids, _)) = judge(&contents, restored, id, true) else {
            panic!()
        };
        assert_eq!(ids, SchemaId::Id(0)..=SchemaId::Id(LAST_FOREIGN_ID));
        contents.apply(Change::GiveUp((id, id)));
        assert_eq!(judge(&contents, restored, id, true), SchemaAnswer::Absent(Some(id..=id)));
    }
}
