//! DescribeAcls: users' rights, as [ACLs](super::acls).

use std::collections::BTreeMap;

use kafka_protocol::messages::describe_acls_response::{AclDescription, DescribeAclsResource};
use kafka_protocol::messages::{DescribeAclsRequest, DescribeAclsResponse};

use super::acls::{self, ALLOW, Filter, USER, WILDCARD};
use super::{ApiError, RequestContext};

pub async fn serve(
    call: &RequestContext<'_>,
    request: DescribeAclsRequest,
) -> DescribeAclsResponse {
    let filter = Filter {
        resource_type: request.resource_type_filter,
        pattern_type: request.pattern_type_filter,
        name: request.resource_name_filter.as_deref(),
        principal: request.principal_filter.as_deref(),
        host: request.host_filter.as_deref(),
        operation: request.operation,
        permission: request.permission_type,
    };
    let grants = acls::catalog_for(call.caller).await.map(|catalog| filter.grants(&catalog));
    let mut resources = BTreeMap::<_, Vec<_>>::new();
    for (user, grant) in grants.iter().flatten() {
        let (resource_type, pattern_type, name, operation) = acls::binding(grant);
        let acl = AclDescription::default()
            .with_principal(format!("{USER}{user}").into())
            .with_host(WILDCARD.into())
            .with_operation(operation)
            .with_permission_type(ALLOW);
        resources.entry((resource_type, pattern_type, name)).or_default().push(acl);
    }
    let resources = resources.into_iter().map(|((resource_type, pattern_type, name), acls)| {
        DescribeAclsResource::default()
            .with_resource_type(resource_type)
            .with_pattern_type(pattern_type)
            .with_resource_name(name.to_owned().into())
            .with_acls(acls)
    });
    let (code, message) = ApiError::of(&grants);
    DescribeAclsResponse::default()
        .with_error_code(code)
        .with_error_message(message)
        .with_resources(resources.collect())
}
