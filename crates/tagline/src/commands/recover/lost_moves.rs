//! Making the moves again that a recovered shard, or a recovered catalog, has lost.

use anyhow::Context;
use tagline_log::recovery::{KnownMoves, MovedItem};
use tagline_metadata::{Admin, Catalog};

use super::RUN_AGAIN;
use crate::commands::shard::make_move;
use crate::output::line;

/// Every step of a move can be repeated, so it does no harm if a replica's survey was out of date.
pub(super) async fn repeat(
    admin: &Admin,
    moves: &KnownMoves,
    catalog: &Catalog,
) -> anyhow::Result<()> {
    // The catalog numbers its moves by its own versions, which never get this far.
    let number = u64::MAX - u64::from(rand::random::<u32>());
    for what in moves.unfinished(number) {
        let (from, to) = (what.from, what.to);
        let failure =
            || format!("a lost move from shard {from} to {to} was not made again. {RUN_AGAIN}");
        admin.client().relocate(what).await.with_context(failure)?;
        line(format_args!("a move from shard {from} to {to} was lost, and has been made again"))?;
    }
    let is_listed =
        |catalog: &Catalog, tag, shard| catalog.has_been_on(tag, shard) || catalog.is_moving(tag);
    for hop in moves.trails().flatten() {
        // One edit moves a task together with its partitions, so the catalog is read afresh.
        if let MovedItem::Tag(tag) = hop.item
            && !is_listed(catalog, tag, hop.to)
            && let Some(what) = catalog.movable(tag)
            && !is_listed(&admin.catalog().await?, tag, hop.to)
        {
            make_move(admin, &what, hop.to).await.context(RUN_AGAIN)?;
            line(format_args!("the catalog had lost the move of {what} to shard {}", hop.to))?;
        }
    }
    Ok(())
}
