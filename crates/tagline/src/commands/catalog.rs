//! The catalog for commands that also work while there is no controller.

use tagline_metadata::{Admin, AdminError, Catalog};
use tagline_monitor::print_to_stderr;

/// A catalog that may be old comes with a warning, and only if it `has_names`: all that the command
/// would otherwise say does not exist.
pub(super) async fn to_show(
    admin: &Admin,
    has_names: impl Fn(&Catalog) -> bool,
) -> Result<Catalog, AdminError> {
    let (catalog, is_confirmed) = admin.catalog_that(has_names).await?;
    warn_unless(is_confirmed);
    Ok(catalog)
}

pub(super) fn warn_unless(is_confirmed: bool) {
    if !is_confirmed {
        print_to_stderr(format_args!(
            "warning: the controller does not answer, so this goes by a catalog that may be out of date"
        ));
    }
}
