//! Rule 7: a row of `rejects` under the parameter `reject-values`.

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use serde::Serialize;
use tagline_stream::{RecordContents, Reject, RejectedRecord};

#[derive(Serialize)]
pub struct RejectWithValues {
    #[serde(flatten)]
    reject: Reject,
    key: Option<String>,
    value: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    key_base64: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    value_base64: Option<String>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    truncated: bool,
}

impl RejectWithValues {
    pub fn new((reject, RecordContents { key, value, is_truncated }): RejectedRecord) -> Self {
        let [(key, key_base64), (value, value_base64)] = [key, value].map(|bytes| {
            let text = bytes.as_deref().map(|it| String::from_utf8_lossy(it).into_owned());
            let exact =
                bytes.filter(|it| str::from_utf8(it).is_err()).map(|it| STANDARD.encode(it));
            (text, exact)
        });
        Self { reject, key, value, key_base64, value_base64, truncated: is_truncated }
    }
}
