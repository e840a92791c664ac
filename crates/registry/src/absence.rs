//! What it means that the registry has no schema with an id: that a record is at fault, or that its schema may be lost.

use std::ops::RangeInclusive;

use tagline_metadata::SchemaAnswer;
use tagline_schema::SchemaId;

use crate::contents::Contents;
use crate::ids::{IdClock, LAST_FOREIGN_ID};

const LOST: &str = "it may have been registered after the backup that was restored. If so, import it under that id";

/// The answer about an id that these contents lack, which are those of the log's end.
pub fn judge(contents: &Contents, clock: IdClock, id: SchemaId) -> SchemaAnswer {
    let Some(last_lost) = clock.last_lost() else {
        return SchemaAnswer::Absent(Some(contents.free_ids_around(id)));
    };
    // A registry that has imported some of another's ids may have lost others.
    let has_foreign_ids = contents.schemas.range(..=LAST_FOREIGN_ID).next().is_some();
    let unused = match id {
        SchemaId::Id(id) if id > last_lost => {
            Some(SchemaId::Id(last_lost + 1)..=SchemaId::Id(u32::MAX))
        }
        SchemaId::Id(..=LAST_FOREIGN_ID) if !has_foreign_ids => {
            Some(SchemaId::Id(0)..=SchemaId::Id(LAST_FOREIGN_ID))
        }
        _ => contents.given_up_with(id),
    };
    match unused {
        Some(ids) => SchemaAnswer::Absent(Some(overlap(ids, contents.free_ids_around(id)))),
        None => SchemaAnswer::Refused(format!("{LOST}. {}", id.how_to_give_up())),
    }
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
        let before = IdClock { now_ms: 1_800_000_000_000, offset_floor: 0 };
        let restored = IdClock { offset_floor: tagline_log::offset_floor(before.now_ms), ..before };
        let (mut contents, lost) =
            (Contents::default(), SchemaId::Id(before.next(0, |_| false).unwrap()));
        assert!(matches!(judge(&contents, before, lost), SchemaAnswer::Absent(_)));
        for id in [lost, SchemaId::Guid([7; 16])] {
            assert!(matches!(judge(&contents, restored, id), SchemaAnswer::Refused(_)));
        }
        for stray in [9, 2_000_000_000].map(SchemaId::Id) {
            let SchemaAnswer::Absent(Some(ids)) = judge(&contents, restored, stray) else {
                panic!()
            };
            assert!(ids.contains(&stray) && !ids.contains(&lost));
        }
        contents.apply(Change::GiveUp((lost, lost)));
        assert_eq!(judge(&contents, restored, lost), SchemaAnswer::Absent(Some(lost..=lost)));
    }
}
