//! CreateAcls: grants rights. An [ACL](super::acls) that no grant expresses is refused, never widened.

use kafka_protocol::ResponseError::InvalidRequest;
use kafka_protocol::messages::create_acls_request::AclCreation;
use kafka_protocol::messages::create_acls_response::AclCreationResult;
use kafka_protocol::messages::{CreateAclsRequest, CreateAclsResponse};
use tagline_metadata::{Account, Edit, Grant, Right, UserEdit};

use super::acls::{
    self, ALLOW, DESCRIBE, GROUP, LITERAL, PREFIXED, READ, TRANSACTIONAL_ID, USER, WILDCARD, WRITE,
};
use super::{ApiError, RequestContext, topics};

const EXPRESSIBLE: &str = "Tagline can only allow a user, from any host: READ, WRITE or ALL on topics with a \
    prefix, READ or WRITE on the topic *, or ALL on the cluster. READ on a prefix covers groups too, and WRITE transactional ids";

pub async fn serve(call: &RequestContext<'_>, request: CreateAclsRequest) -> CreateAclsResponse {
    let mut results = vec![AclCreationResult::default(); request.creations.len()];
    // Grants go first, since they may imply the rest.
    let mut creations = Vec::from_iter(request.creations.iter().zip(&mut results));
    creations.sort_by_key(|(acl, _)| grant(acl).is_none());
    for (acl, result) in creations {
        (result.error_code, result.error_message) = ApiError::of(&create(call, acl).await);
    }
    CreateAclsResponse::default().with_results(results)
}

async fn create(call: &RequestContext<'_>, acl: &AclCreation) -> Result<(), ApiError> {
    acls::check_caller(call.caller)?;
    let allows = acl.permission_type == ALLOW && &*acl.host == WILDCARD;
    match (acl.principal.strip_prefix(USER).filter(|_| allows), grant(acl)) {
        (Some(user), Some(grant)) => {
            topics::edit(call.caller, Edit::User(user.into(), UserEdit::Grant(vec![grant]))).await
        }
        (Some(user), None)
            if acls::catalog_for(call.caller)
                .await?
                .accounts
                .get(user)
                .is_some_and(|it| is_implied(it, acl)) =>
        {
            Ok(())
        }
        _ => Err(ApiError(InvalidRequest, Some(EXPRESSIBLE.into()))),
    }
}

fn grant(acl: &AclCreation) -> Option<Grant> {
    let wanted = (acl.resource_type, acl.resource_pattern_type, &*acl.resource_name, acl.operation);
    let prefix = if acl.resource_pattern_type == PREFIXED { wanted.2 } else { "" };
    let grants = [Right::Read, Right::Write, Right::Admin]
        .map(|right| Grant { right, prefix: prefix.into() });
    grants.into_iter().find(|grant| acls::binding(grant) == wanted)
}

/// Whether the user's rights bring this with them. `kafka-acls --consumer` asks for such ACLs.
fn is_implied(account: &Account, acl: &AclCreation) -> bool {
    let is_wildcard = (acl.resource_pattern_type, &*acl.resource_name) == (LITERAL, WILDCARD);
    let name = if is_wildcard { "" } else { &*acl.resource_name };
    match (acl.resource_type, acl.operation) {
        (topics::TOPIC, DESCRIBE) => account.may_see(name),
        (GROUP, READ | DESCRIBE) => account.may(Right::Read, name),
        (TRANSACTIONAL_ID, WRITE | DESCRIBE) => account.may(Right::Write, name),
        _ => false,
    }
}
