//! Each call's path, which follows from its name.
//!
//! | call | path |
//! | --- | --- |
//! | `GetBalances`, `ListContracts` | `GET /v1/balances`, `GET /v1/contracts` |
//! | `FollowUpdates` | `GET /v1/updates/stream` |
//! | any other, such as `SetMandates` | `POST /v1/set-mandates` |

use std::sync::LazyLock;

use axum::http::Method;
use heck::ToKebabCase;
use prost_reflect::{DescriptorPool, MethodDescriptor};

pub static DEFINITION: LazyLock<DescriptorPool> = LazyLock::new(|| {
    DescriptorPool::decode(api::v1::FILE_DESCRIPTOR_SET).expect("the definition is compiled in")
});

pub static ROUTES: LazyLock<Vec<Route>> = LazyLock::new(|| {
    let service = DEFINITION.get_service_by_name(api::v1::ledger_server::SERVICE_NAME);
    let service = service.expect("the definition has the service");
    service.methods().map(Route::new).collect()
});

pub struct Route {
    pub call: MethodDescriptor,
    pub path: String,
    /// A read takes its request from the query of a GET, or like any call from the body of a POST.
    pub is_read: bool,
}

impl Route {
    fn new(call: MethodDescriptor) -> Self {
        let name = call.name().to_kebab_case();
        let (path, is_read) = match name.split_once('-') {
            Some(("get" | "list", what)) => (format!("/v1/{what}"), true),
            Some(("follow", what)) => (format!("/v1/{what}/stream"), true),
            _ => (format!("/v1/{name}"), false),
        };
        Self { call, path, is_read }
    }

    pub fn at(path: &str) -> Option<&'static Self> {
        ROUTES.iter().find(|route| route.path == path)
    }

    pub fn takes(&self, method: &Method) -> bool {
        method == Method::POST || (method == Method::GET && self.is_read)
    }

    pub fn methods(&self) -> &'static str {
        if self.is_read { "GET, POST" } else { "POST" }
    }

    pub fn grpc_path(&self) -> String {
        format!("/{}/{}", self.call.parent_service().full_name(), self.call.name())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_call_has_a_path_of_its_own() {
        for route in ROUTES.iter() {
            assert_eq!(Route::at(&route.path).unwrap().call, route.call, "{}", route.path);
        }
    }

    #[test]
    fn only_a_read_takes_a_get() {
        assert!(Route::at("/v1/balances").unwrap().takes(&Method::GET));
        assert!(Route::at("/v1/updates/stream").unwrap().takes(&Method::GET));
        assert!(!Route::at("/v1/set-mandates").unwrap().takes(&Method::GET));
    }
}
