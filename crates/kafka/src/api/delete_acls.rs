//! DeleteAcls: revokes the rights whose [ACLs](super::acls) match.

use kafka_protocol::ResponseError::{RequestTimedOut, SecurityDisabled};
use kafka_protocol::messages::delete_acls_request::DeleteAclsFilter;
use kafka_protocol::messages::delete_acls_response::{
    DeleteAclsFilterResult, DeleteAclsMatchingAcl,
};
use kafka_protocol::messages::{DeleteAclsRequest, DeleteAclsResponse};
use tagline_metadata::{Catalog, Edit, UserEdit};
use tokio::sync::OnceCell;

use super::acls::{self, ALLOW, Filter, USER, WILDCARD};
use super::{ApiError, RequestContext, topics};

pub async fn serve(call: &RequestContext<'_>, request: DeleteAclsRequest) -> DeleteAclsResponse {
    let (catalog, mut results) = (acls::catalog_for(call.caller).await, Vec::new());
    let mut catalog = catalog.map(|confirmed| confirmed.clone());
    let earlier = OnceCell::new();
    for filter in &request.filters {
        let (deleted, mut outcome) = match &mut catalog {
            Ok(catalog) => delete(call, catalog, filter).await,
            Err(error) => (Vec::new(), Err(error.clone())),
        };
        if deleted.is_empty() && outcome.is_ok() {
            outcome = earlier.get_or_init(|| confirm_earlier(call)).await.clone();
        }
        let (code, message) = ApiError::of(&outcome);
        let result =
            DeleteAclsFilterResult::default().with_error_code(code).with_error_message(message);
        results.push(result.with_matching_acls(deleted));
    }
    DeleteAclsResponse::default().with_filter_results(results)
}

/// A filter may match nothing only by a deletion that was not confirmed. To revoke no right changes
/// nothing, and is confirmed only with all earlier edits.
async fn confirm_earlier(call: &RequestContext<'_>) -> Result<(), ApiError> {
    let login = call.caller.login.as_ref().ok_or(SecurityDisabled)?;
    let nothing = Edit::User(login.account().name.clone(), UserEdit::Revoke(Vec::new()));
    let confirmed = call.broker.host.admin.edit(nothing).await;
    confirmed.map(drop).map_err(|error| ApiError::new(RequestTimedOut, error))
}

/// Also takes the rights out of `catalog`, so that the request's later filters do not match them.
/// If one is not confirmed, the whole filter fails, since some clients look no further.
async fn delete(
    call: &RequestContext<'_>,
    catalog: &mut Catalog,
    filter: &DeleteAclsFilter,
) -> (Vec<DeleteAclsMatchingAcl>, Result<(), ApiError>) {
    let filter = Filter {
        resource_type: filter.resource_type_filter,
        pattern_type: filter.pattern_type_filter,
        name: filter.resource_name_filter.as_deref(),
        principal: filter.principal_filter.as_deref(),
        host: filter.host_filter.as_deref(),
        operation: filter.operation,
        permission: filter.permission_type,
    };
    // Each filter looks at every grant, and a request can have many.
    tokio::task::yield_now().await;
    let (mut deleted, mut whole) = (Vec::new(), Ok(()));
    for (user, grant) in filter.grants(catalog) {
        let (resource_type, pattern_type, name, operation) = acls::binding(&grant);
        let revoke = Edit::User(user.clone(), UserEdit::Revoke(vec![grant.clone()]));
        let changes = catalog.judge(&revoke).unwrap_or_default();
        let outcome = topics::edit(call.caller, revoke).await;
        if outcome.is_ok() {
            changes.iter().for_each(|change| catalog.apply(change));
        }
        let (code, message) = ApiError::of(&outcome);
        deleted.push(
            DeleteAclsMatchingAcl::default()
                .with_error_code(code)
                .with_error_message(message)
                .with_resource_type(resource_type)
                .with_pattern_type(pattern_type)
                .with_resource_name(name.to_owned().into())
                .with_principal(format!("{USER}{user}").into())
                .with_host(WILDCARD.into())
                .with_operation(operation)
                .with_permission_type(ALLOW),
        );
        if let Err(ApiError(RequestTimedOut, _)) = outcome {
            whole = outcome;
        }
    }
    (deleted, whole)
}
