//! ListTransactions: the transactional ids that this node coordinates, and that the caller could use.

use std::collections::BTreeSet;
use std::time::UNIX_EPOCH;

use kafka_protocol::ResponseError::{self, CoordinatorLoadInProgress, InvalidRegularExpression};
use kafka_protocol::messages::list_transactions_response::TransactionState;
use kafka_protocol::messages::{
    ListTransactionsRequest, ListTransactionsResponse, TransactionalId,
};
use regex::{Regex, RegexBuilder};
use tagline_log::transaction::NameState;
use tokio::time::timeout;

use super::{RequestContext, code_of};
use crate::response_budget::COPY_PATIENCE;
use crate::transactions::{STATES, id_and_epoch, state_name};

/// The most that a pattern may take once it is compiled.
const MAX_PATTERN_BYTES: usize = 1 << 20;

pub async fn serve(
    call: &RequestContext<'_>,
    request: ListTransactionsRequest,
) -> ListTransactionsResponse {
    let _turn = call.broker.answers.turn_to_copy(usize::MAX).await;
    let listed = timeout(COPY_PATIENCE, list(call, &request))
        .await
        .unwrap_or(Err(CoordinatorLoadInProgress));
    let unknown = request.state_filters.into_iter().filter(|it| !STATES.contains(&it.as_str()));
    ListTransactionsResponse::default()
        .with_error_code(code_of(&listed))
        .with_unknown_state_filters(unknown.collect())
        .with_transaction_states(listed.unwrap_or_default())
}

async fn list(
    call: &RequestContext<'_>,
    request: &ListTransactionsRequest,
) -> Result<Vec<TransactionState>, ResponseError> {
    let pattern = request
        .transactional_id_pattern
        .as_deref()
        .filter(|it| !it.is_empty())
        .map(whole_match)
        .transpose()?;
    let states = BTreeSet::from_iter(request.state_filters.iter().map(|it| it.as_str()));
    let ids = BTreeSet::from_iter(request.producer_id_filters.iter().map(|it| it.0));
    let now_ms = UNIX_EPOCH.elapsed().map_or(0, |it| it.as_millis() as i64);
    let is_old = |state: &NameState| {
        request.duration_filter < 0
            || state
                .unfinished()
                .is_some_and(|it| now_ms - it.opened_ms as i64 > request.duration_filter)
    };
    let only_unfinished =
        !states.is_empty() && states.iter().all(|it| *it == "Ongoing" || it.starts_with("Prepare"));
    let mut listed = Vec::new();
    let take = |name: String, state: NameState| {
        let (id, state_name) = (id_and_epoch(state.holder).0, state_name(&state));
        if (states.is_empty() || states.contains(state_name))
            && (ids.is_empty() || ids.contains(&id))
            && is_old(&state)
            && call.caller.check_transactional_id(&name).is_ok()
            && pattern.as_ref().is_none_or(|it| it.is_match(&name))
        {
            let entry =
                TransactionState::default().with_transactional_id(TransactionalId(name.into()));
            listed
                .push(entry.with_producer_id(id.into()).with_transaction_state(state_name.into()));
        }
    };
    call.broker.transactions.list(only_unfinished, take).await?;
    Ok(listed)
}

fn whole_match(pattern: &str) -> Result<Regex, ResponseError> {
    let build = |text: &str| RegexBuilder::new(text).size_limit(MAX_PATTERN_BYTES).build();
    // It must be valid by itself, or it could close the group around it.
    build(pattern)
        .and_then(|_| build(&format!("^(?:{pattern})$")))
        .or(Err(InvalidRegularExpression))
}
