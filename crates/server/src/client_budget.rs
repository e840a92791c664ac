//! A node's budgets for what all its clients make it hold: unread responses, and subscriptions.
//!
//! When one is exceeded, the connections that are most to blame are closed, or lose their
//! subscriptions. Refusing the newcomer instead would let whoever came first keep all others out.

use tagline_node::ConnectionId;

pub(crate) const MAX_UNREAD_BYTES: usize = 512 << 20;
pub(crate) const MAX_SUBSCRIPTION_BYTES: usize = 768 << 20;
/// The sums are taken again whenever clients may have added this much.
pub(crate) const RECOUNT_BYTES: usize = 16 << 20;

/// About how much memory so many subscriptions take, with so many tags in all.
pub(crate) fn subscription_bytes(subscriptions: usize, tags: usize) -> usize {
    // A subscription's place in a hash table may be four times its size, and more while that grows.
    1024 * subscriptions + 64 * tags
}

/// One connection's part of a budget.
pub(crate) struct Holding {
    pub connection: ConnectionId,
    pub is_visitor: bool,
    pub bytes: usize,
    /// The higher it is, the sooner the connection is closed.
    pub blame: u128,
}

/// The connections to close, so that the rest fit. Visitors go first while they hold over half of
/// the budget, so that many small ones cannot push out the cluster's workers.
pub(crate) fn excess(mut holdings: Vec<Holding>, budget_bytes: usize) -> Vec<ConnectionId> {
    let mut total: usize = holdings.iter().map(|it| it.bytes).sum();
    let mut closed = Vec::new();
    if total <= budget_bytes {
        return closed;
    }
    let mut of_visitors: usize =
        holdings.iter().filter(|it| it.is_visitor).map(|it| it.bytes).sum();
    holdings.sort_unstable_by_key(|it| std::cmp::Reverse(it.blame));
    for only_visitors in [true, false] {
        holdings.retain(|it| {
            let is_due = !only_visitors || it.is_visitor && of_visitors > budget_bytes / 2;
            let goes = is_due && total > budget_bytes && it.bytes > 0;
            if goes {
                total -= it.bytes;
                of_visitors -= if it.is_visitor { it.bytes } else { 0 };
                closed.push(it.connection);
            }
            !goes
        });
    }
    closed
}

#[cfg(test)]
mod tests {
    use super::*;

    fn closed(holdings: &[(bool, usize)]) -> Vec<u64> {
        let holdings = holdings.iter().zip(0..).map(|(&(is_visitor, bytes), id)| Holding {
            connection: ConnectionId(id),
            is_visitor,
            bytes,
            blame: bytes as u128,
        });
        excess(holdings.collect(), 100).into_iter().map(|it| it.0).collect()
    }

    #[test]
    fn no_more_connections_are_closed_than_the_budget_needs() {
        assert!(closed(&[(false, 60), (true, 40)]).is_empty());
        assert_eq!(closed(&[(false, 50), (true, 10), (false, 70), (false, 60)]), [2, 3]);
    }

    #[test]
    fn many_small_visitors_cannot_push_out_a_larger_member() {
        assert_eq!(closed(&[(false, 45), (true, 20), (true, 22), (true, 21)]), [2]);
    }
}
