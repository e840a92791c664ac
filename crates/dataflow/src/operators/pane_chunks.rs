//! Shuffling panes of any size.
//!
//! A pane is committed as state while it grows, and no code of the job lies between it and its shuffle.
//! If it could be too large for that, no new version could get past it. So a large one travels in
//! pieces. They are sent in one commit, and a sender's events keep their order, so the receiver only has
//! to keep the pieces of one pane for each sender and tag.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tagline_state::encoding::{partition_hash, put, spell_key, take};
use tagline_state::round_trip::put_readable;
use tagline_state::schema::codec::{Codec, Form};
use tagline_state::{Data, Key, Table};

use crate::api::Stream;
use crate::graph::division::Division;
use crate::graph::keeping::Keeping;
use crate::graph::{InputGroup, OperatorContext};

/// A pane over this size is cut into pieces of this size.
const PIECE_BYTES: usize = 1 << 20;
/// No hash has this bit. With it, the pieces are those of a form and a [`PaneChunk::Whole`] in that form.
/// Without it, they are those of a bare pane in the first form.
const HAS_FORM: u32 = 1 << 31;
/// What makes the second like the first.
const FIRST_FORM_HEAD: [u8; 2] = [0, 0];

#[derive(Serialize, Deserialize)]
enum PaneChunk<P> {
    Whole(P),
    Piece {
        key_hash: u32,
        sender: u32,
        /// How many more pieces the pane has.
        left: u32,
        bytes: Bytes,
    },
}

/// Sets a piece apart from those in other tags. After a rescale, one sender's may come in several at once.
fn piece_number(step: &OperatorContext, left: u32) -> u32 {
    left + (step.origin.map_or(0, |origin| origin.tag.index() % (1 << 16) + 1) << 14)
}

pub(super) fn hash_of(text: &mut Vec<u8>, key: &impl Key) -> u32 {
    spell_key(text, key);
    partition_hash(text)
}

impl<K: Key, A: Data> Stream<(K, A)> {
    /// The same panes in the next stage, each in the task that has its key.
    pub(crate) fn shuffle_panes(self, name: &str) -> Self {
        let (mut text, codec) = (Vec::new(), Codec::default());
        let parcels = self.into_parcels(codec.clone()).shuffle_with(
            codec.clone(),
            InputGroup::Bulk,
            true,
            move |_, parcel| match parcel {
                PaneChunk::Whole((key, _)) => hash_of(&mut text, key),
                PaneChunk::Piece { key_hash, .. } => key_hash & !HAS_FORM,
            },
        );
        let warmer = parcels.graph.borrow().key_warmer.clone();
        parcels.outlet.attach_previewer(move |parcel| {
            if let PaneChunk::Whole((key, _)) = parcel {
                warmer.note(|| key);
            }
        });
        Self::from_parcels(parcels, name, codec)
    }

    fn into_parcels(self, codec: Codec) -> Stream<PaneChunk<(K, A)>> {
        self.then(move |step, pane, outlet| {
            let size = postcard::experimental::serialized_size(&pane);
            if !size.is_ok_and(|bytes| bytes > PIECE_BYTES) {
                return outlet.push(step, PaneChunk::Whole(pane));
            }
            let (mut key_hash, sender) = (hash_of(&mut Vec::new(), &pane.0), step.outbox.sender);
            let mut rest = Vec::new();
            if codec.form() == Form::FIRST {
                put_readable(&mut rest, &pane);
            } else {
                key_hash |= HAS_FORM;
                put(&mut rest, &codec.form());
                codec.put(&mut rest, &PaneChunk::Whole(pane));
            }
            let mut rest = Bytes::from(rest);
            while !rest.is_empty() {
                let bytes = rest.split_to(rest.len().min(PIECE_BYTES));
                let left = rest.len().div_ceil(PIECE_BYTES) as u32;
                outlet.push(step, PaneChunk::Piece { key_hash, sender, left, bytes });
            }
        })
    }

    fn from_parcels(parcels: Stream<PaneChunk<(K, A)>>, name: &str, codec: Codec) -> Self {
        let mut pieces = Table::<(u32, u32), Bytes>::new();
        let (name, graph) = (format!("pieces of {name}"), &parcels.graph);
        let place = (parcels.stage, "a table", name.as_str());
        graph.borrow_mut().keep::<(u32, u32), Bytes>(place, pieces.store(), pieces.view());
        graph.borrow_mut().divide_last(Division::Transient);
        graph.borrow_mut().keep_last_as(Keeping::Scratch);
        let panes = parcels.sibling();
        let outlet = panes.outlet.clone();
        parcels.outlet.attach_in_order(move |step, parcel| match parcel {
            PaneChunk::Whole(pane) => outlet.push(step, pane),
            PaneChunk::Piece { sender, left, bytes, .. } if left > 0 => {
                pieces.insert(&(sender, piece_number(step, left)), bytes);
            }
            PaneChunk::Piece { key_hash, sender, bytes, .. } => {
                let earlier = (1..).map_while(|left| {
                    // Format 18 has the bare number.
                    pieces
                        .remove(&(sender, piece_number(step, left)))
                        .or_else(|| pieces.remove(&(sender, left)))
                });
                let mut all = Vec::from_iter([bytes].into_iter().chain(earlier));
                all.extend((key_hash & HAS_FORM == 0).then_some(Bytes::from(&FIRST_FORM_HEAD[..])));
                all.reverse();
                let mut whole = &all.concat()[..];
                let form = take(&mut whole).expect("the pieces start with their form");
                let PaneChunk::Whole(pane) = codec.recall(form, whole) else {
                    unreachable!("no piece is cut up again")
                };
                outlet.push(step, pane);
            }
        });
        panes
    }
}
