//! The only ways from a name in a request to a stream, a group or a transactional id, each of which checks the right.
//! A caller who lacks it does not learn whether the thing exists.

use std::sync::Arc;

use kafka_protocol::ResponseError::{self, *};
use tagline_log::transaction::MAX_NAME_BYTES;
use tagline_metadata::Right;
use uuid::Uuid;

use super::{ApiError, ClientContext};
use crate::broker::Found;
use crate::groups::CoordinatorHandle;
use crate::producer_ids::ANONYMOUS_OWNER;
use crate::transactions::{self, Holder};

impl ClientContext<'_> {
    pub(super) fn may(&self, right: Right, name: &str) -> bool {
        self.login.as_ref().is_none_or(|login| login.may(right, name))
    }

    /// Whose share of a limit its producers and groups take.
    pub(super) fn user(&self) -> u64 {
        self.login.as_ref().map_or(ANONYMOUS_OWNER, |login| login.kafka_owner())
    }

    pub(super) fn may_see(&self, name: &str) -> bool {
        self.login.as_ref().is_none_or(|login| login.may_see(name))
    }

    pub(super) fn stream(&self, right: Right, name: &str) -> Found {
        self.find(self.may(right, name), name)
    }

    /// For what any right allows: knowing a stream's partitions and settings.
    pub(super) fn visible_stream(&self, name: &str) -> Found {
        self.find(self.may_see(name), name)
    }

    /// As [`Self::visible_stream`]. An id is no use in a complaint, so a lack of rights is not told.
    pub(super) fn stream_with_id(&self, id: Uuid) -> Found {
        self.broker
            .stream_with_id(id)
            .filter(|stream| self.may_see(&stream.name))
            .ok_or(UnknownTopicId)
    }

    /// As [`Self::stream`], for the versions that name a topic by its id.
    pub(super) fn stream_by_id(&self, right: Right, id: Uuid) -> Found {
        let stream = self.stream_with_id(id)?;
        self.may(right, &stream.name).then_some(stream).ok_or(TopicAuthorizationFailed)
    }

    fn find(&self, is_allowed: bool, name: &str) -> Found {
        if !is_allowed {
            return Err(TopicAuthorizationFailed);
        }
        self.broker.host.catalog.borrow().stream(name).cloned().ok_or(UnknownTopicOrPartition)
    }

    /// A group is for those who could read a stream of its name.
    pub(super) fn check_group(&self, group: &str) -> Result<(), ResponseError> {
        self.may(Right::Read, group).then_some(()).ok_or(GroupAuthorizationFailed)
    }

    /// A transactional id is for those who could write a stream of its name.
    pub(super) fn check_transactional_id(&self, name: &str) -> Result<(), ApiError> {
        // With any other error, librdkafka would keep asking.
        let refusal =
            |message: &str| Err(ApiError::new(TransactionalIdAuthorizationFailed, message));
        if !self.may(Right::Write, name) {
            refusal("a transactional id needs the right to write a stream of its name")
        } else if !transactions::are_served(&self.broker.host.catalog.borrow()) {
            refusal("the cluster has no transactions until `tagline upgrade finish`")
        } else if !(1..=MAX_NAME_BYTES).contains(&name.len()) {
            refusal(&format!("a transactional id must have 1 to {MAX_NAME_BYTES} bytes"))
        } else {
            Ok(())
        }
    }

    pub(super) fn holder<'n>(
        &self,
        name: &'n str,
        id: i64,
        epoch: i16,
    ) -> Result<Holder<'n>, ResponseError> {
        self.check_transactional_id(name).map_err(|error| error.0)?;
        let producer = transactions::producer(id, epoch).ok_or(InvalidProducerIdMapping)?;
        Ok(Holder { name, owner: self.user(), producer })
    }

    pub(super) fn coordinator_handle(
        &self,
        group: &str,
    ) -> Result<Arc<CoordinatorHandle>, ResponseError> {
        self.check_group(group)?;
        self.broker.coordinators.of_group(group)
    }

    /// The way to read or delete a group's offsets. They then include those of every commit that has returned.
    pub(super) async fn settled_coordinator(
        &self,
        group: &str,
    ) -> Result<Arc<CoordinatorHandle>, ResponseError> {
        let coordinator_handle = self.coordinator_handle(group)?;
        self.broker.offset_settler(&coordinator_handle).catch_up(Some(group)).await?;
        Ok(coordinator_handle)
    }
}
