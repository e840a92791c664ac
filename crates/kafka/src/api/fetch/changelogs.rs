//! What a fetch of [Kafka Streams' changelogs](crate::compat::streams_state) gets in a gap of the offsets.

use kafka_protocol::ResponseError::{NotLeaderOrFollower, OffsetOutOfRange};

use super::Want;
use crate::Broker;
use crate::api::list_offsets::describe;
use crate::partitions::lost_tail;

/// Refuses an offset that only lost records can have led to, and leads on from the start of a gap at the end.
pub async fn mind_gaps(broker: &Broker, wants: &mut [Want]) {
    let tagged = Vec::from_iter(wants.iter_mut().filter_map(|it| Some((it.tag.ok()?, it))));
    let infos = describe(broker, tagged.iter().map(|it| it.0).collect()).await;
    for (tag, want) in tagged {
        let Some(info) = infos.get(&tag) else {
            (want.tag, want.records) = (Err(NotLeaderOrFollower), Default::default());
            continue;
        };
        let (offset, end) = (want.offset, info.end_offset());
        if info.gaps.rewind(offset) < offset && offset < info.gaps.skip(offset) {
            (want.tag, want.records) = (Err(OffsetOutOfRange), Default::default());
        } else if want.records.is_empty() && offset == info.written_end() && offset < end {
            want.records.push(lost_tail(offset, end).into());
            (want.confirmed_end, want.is_past_last_record) = (Some(end), false);
        }
    }
}
