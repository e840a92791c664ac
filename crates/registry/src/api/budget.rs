//! A limit on the memory of the answers that clients have yet to read.

use std::sync::Arc;

use axum::body::{Body, Bytes, to_bytes};
use axum::extract::State;
use axum::response::{IntoResponse, Response};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::error::RegistryError;

/// What the answers of each size may take together. Long lists have their own, so that they keep no schema from anyone.
const BYTES_EACH: usize = 256 << 20;
/// An answer of at most this size is always sent, as a socket's buffer would take it.
const FREE_BYTES: usize = 16 << 10;
/// The most that one schema takes with its escapes.
const SCHEMA_BYTES: usize = 4 << 20;

#[derive(Clone)]
pub struct Budget {
    schemas: Arc<Semaphore>,
    lists: Arc<Semaphore>,
}

impl Default for Budget {
    fn default() -> Self {
        let [schemas, lists] = [(); 2].map(|()| Arc::new(Semaphore::new(BYTES_EACH)));
        Self { schemas, lists }
    }
}

struct Charged {
    bytes: Bytes,
    _charge: OwnedSemaphorePermit,
}

impl AsRef<[u8]> for Charged {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// Counts the answer until its last byte has been sent, or else replaces it with a refusal that clients retry.
pub async fn charge(State(budget): State<Budget>, response: Response) -> Response {
    let (head, body) = response.into_parts();
    let Ok(bytes) = to_bytes(body, BYTES_EACH).await else {
        return RegistryError::list_too_long().into_response();
    };
    if bytes.len() <= FREE_BYTES {
        return Response::from_parts(head, bytes.into());
    }
    let pool = if bytes.len() <= SCHEMA_BYTES { budget.schemas } else { budget.lists };
    let Ok(charge) = pool.try_acquire_many_owned(bytes.len() as u32) else {
        let reason = "this node holds too many answers that their clients have not read";
        return RegistryError::Unavailable(reason.into()).into_response();
    };
    // The string may have grown to twice its length.
    let charged = Charged { bytes: Bytes::copy_from_slice(&bytes), _charge: charge };
    Response::from_parts(head, Body::from(Bytes::from_owner(charged)))
}

#[cfg(test)]
mod tests {
    use axum::http::StatusCode;

    use super::*;

    #[tokio::test]
    async fn unread_lists_keep_out_further_lists_and_no_schema() {
        let (budget, list) = (Budget::default(), Bytes::from(vec![0; BYTES_EACH / 2 + 1]));
        let answer = |bytes: Bytes| charge(State(budget.clone()), bytes.into_response());
        let unread = answer(list.clone()).await;
        assert_eq!(unread.status(), StatusCode::OK);
        assert_eq!(answer(list.clone()).await.status(), StatusCode::SERVICE_UNAVAILABLE);
        assert_eq!(answer(list.slice(..1 << 20)).await.status(), StatusCode::OK);
        drop(unread);
        assert_eq!(answer(list).await.status(), StatusCode::OK);
    }
}
