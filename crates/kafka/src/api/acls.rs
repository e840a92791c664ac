//! Users' rights as Kafka's ACLs. Each grant is one ACL that allows, from any host.
//!
//! | grant | resource | operation |
//! | --- | --- | --- |
//! | read, write or admin on a prefix | topics with that prefix | `READ`, `WRITE` or `ALL` |
//! | read or write on every stream | the topic `*` | `READ` or `WRITE` |
//! | admin on every stream | the cluster | `ALL` |

use kafka_protocol::ResponseError::{
    ClusterAuthorizationFailed, RequestTimedOut, SecurityDisabled,
};
use tagline_metadata::{Catalog, ConfirmedCatalog, Grant, Right};

use super::topics::TOPIC;
use super::{ApiError, ClientContext};

/// In a filter, this matches any type of resource or pattern, any operation and any permission.
const ANY: i8 = 1;
pub const GROUP: i8 = 3;
const CLUSTER: i8 = 4;
pub const TRANSACTIONAL_ID: i8 = 5;
/// In a filter, the patterns that cover a name.
const MATCH: i8 = 2;
pub const LITERAL: i8 = 3;
pub const PREFIXED: i8 = 4;
const ALL: i8 = 2;
pub const READ: i8 = 3;
pub const WRITE: i8 = 4;
const CREATE: i8 = 5;
const DELETE: i8 = 6;
const ALTER: i8 = 7;
pub const DESCRIBE: i8 = 8;
const CLUSTER_ACTION: i8 = 9;
const DESCRIBE_CONFIGS: i8 = 10;
const ALTER_CONFIGS: i8 = 11;
const IDEMPOTENT_WRITE: i8 = 12;
pub const ALLOW: i8 = 3;

pub const WILDCARD: &str = "*";
pub const USER: &str = "User:";

/// What an ACL is about: a type of resource, a type of pattern, a name and an operation.
pub type Binding<'a> = (i8, i8, &'a str, i8);

pub fn binding(grant: &Grant) -> Binding<'_> {
    let operation = match grant.right {
        Right::Read => READ,
        Right::Write => WRITE,
        Right::Admin => ALL,
    };
    match (&*grant.prefix, grant.right) {
        ("", Right::Admin) => (CLUSTER, LITERAL, "kafka-cluster", operation),
        ("", _) => (TOPIC, LITERAL, WILDCARD, operation),
        (prefix, _) => (TOPIC, PREFIXED, prefix, operation),
    }
}

/// The catalog in which an administrator's request looks for rights. The node's own copy may lack a
/// right that another node has just granted.
pub async fn catalog_for(caller: &ClientContext<'_>) -> Result<ConfirmedCatalog, ApiError> {
    check_caller(caller)?;
    let catalog = caller.broker.host.confirmed_catalog().await;
    catalog.map_err(|error| ApiError::new(RequestTimedOut, error))
}

pub fn check_caller(caller: &ClientContext) -> Result<(), ApiError> {
    match caller.login {
        None => {
            Err(ApiError::new(SecurityDisabled, "this cluster is not secured, and has no users"))
        }
        Some(_) if caller.may(Right::Admin, "") => Ok(()),
        Some(_) => Err(ClusterAuthorizationFailed.into()),
    }
}

/// What an answer has in place of the operations that the caller may do, unless it asked for them.
pub const NOT_ASKED: i32 = i32::MIN;

fn bits(is_allowed: bool, operations: &[i8]) -> i32 {
    operations.iter().map(|operation| i32::from(is_allowed) << operation).sum()
}

pub fn operations_on_topic(caller: &ClientContext, name: &str) -> i32 {
    bits(caller.may_see(name), &[DESCRIBE, DESCRIBE_CONFIGS])
        | bits(caller.may(Right::Read, name), &[READ])
        | bits(caller.may(Right::Write, name), &[WRITE])
        | bits(caller.may(Right::Admin, name), &[CREATE, DELETE, ALTER, ALTER_CONFIGS])
}

pub fn operations_on_group(caller: &ClientContext, name: &str) -> i32 {
    bits(
        caller.check_group(name).is_ok(),
        &[READ, DESCRIBE, DELETE, DESCRIBE_CONFIGS, ALTER_CONFIGS],
    )
}

pub fn operations_on_cluster(caller: &ClientContext) -> i32 {
    bits(true, &[DESCRIBE_CONFIGS, IDEMPOTENT_WRITE])
        | bits(
            caller.may(Right::Admin, ""),
            &[CREATE, ALTER, DESCRIBE, CLUSTER_ACTION, ALTER_CONFIGS],
        )
}

/// The ACLs that a request asks for.
pub struct Filter<'a> {
    pub resource_type: i8,
    pub pattern_type: i8,
    pub name: Option<&'a str>,
    pub principal: Option<&'a str>,
    pub host: Option<&'a str>,
    pub operation: i8,
    pub permission: i8,
}

impl Filter<'_> {
    /// The grants that it matches, each with its user.
    pub fn grants(&self, catalog: &Catalog) -> Vec<(String, Grant)> {
        let is_wanted =
            |user: &str| self.principal.is_none_or(|it| it.strip_prefix(USER) == Some(user));
        let accounts = catalog.accounts.values().filter(|account| is_wanted(&account.name));
        let grants =
            accounts.flat_map(|account| account.grants.iter().map(|it| (&account.name, it)));
        grants
            .filter(|it| self.matches(it.1))
            .map(|(user, grant)| (user.clone(), grant.clone()))
            .collect()
    }

    fn matches(&self, grant: &Grant) -> bool {
        let (resource_type, pattern_type, name, operation) = binding(grant);
        let is_named = match (self.pattern_type, self.name) {
            (MATCH, Some(wanted)) if resource_type == TOPIC => wanted.starts_with(&grant.prefix),
            (wanted_type, wanted) => {
                [ANY, MATCH, pattern_type].contains(&wanted_type)
                    && wanted.is_none_or(|it| it == name)
            }
        };
        is_named
            && [ANY, resource_type].contains(&self.resource_type)
            && [ANY, operation].contains(&self.operation)
            && [ANY, ALLOW].contains(&self.permission)
            && self.host.is_none_or(|it| it == WILDCARD)
    }
}
