//! Where a provider's keys come from: its web server, or a file.

use std::error::Error;
use std::net::IpAddr;
use std::path::PathBuf;
use std::time::Duration;

use base::NodeError;
use reqwest::redirect::Policy;
use reqwest::{Certificate, Client, Url};

use crate::config::{ProviderConfig, bad_config};
use crate::keys::KeySet;

const FETCH_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_JWKS_BYTES: usize = 1 << 20;

pub enum Source {
    Web(Client, Url),
    File(PathBuf),
}

impl Source {
    pub fn new(config: &ProviderConfig) -> Result<Self, NodeError> {
        if !config.jwks.contains("://") {
            return Ok(Self::File(config.jwks.clone().into()));
        }
        // Whoever can change the keys on their way can act for every party.
        let url = config.jwks.parse().ok().filter(|url: &Url| url.scheme() == "https");
        let url = url.ok_or_else(|| bad_config("`jwks` must be an https:// address, or a file"))?;
        let mut client = Client::builder().redirect(Policy::none()).pool_max_idle_per_host(0);
        if url
            .host_str()
            .and_then(|host| host.parse().ok())
            .is_some_and(|ip: IpAddr| ip.is_loopback())
        {
            client = client.no_proxy();
        }
        if let Some(path) = &config.authority {
            let unusable = |error: &dyn Error| bad_config(format!("{}: {error}", path.display()));
            let pem = input::read_text(path).map_err(|error| unusable(&error))?;
            let roots =
                Certificate::from_pem_bundle(pem.as_bytes()).map_err(|error| unusable(&error))?;
            client = client.tls_certs_only(roots);
        }
        Ok(Self::Web(client.build().map_err(|error| bad_config(causes(&error)))?, url))
    }

    pub async fn fetch(&self) -> Result<KeySet, String> {
        match tokio::time::timeout(FETCH_TIMEOUT, self.read()).await {
            Ok(jwks) => KeySet::parse(&jwks.map_err(|error| causes(&*error))?),
            Err(_) => Err("it does not answer".to_owned()),
        }
    }

    async fn read(&self) -> Result<Vec<u8>, Box<dyn Error>> {
        let mut response = match self {
            Self::File(path) => return Ok(tokio::fs::read(path).await?),
            Self::Web(client, url) => {
                client.get(url.clone()).send().await.map_err(reqwest::Error::without_url)?
            }
        };
        if !response.status().is_success() {
            return Err(format!("it answers {}", response.status()).into());
        }
        let mut jwks = Vec::new();
        while let Some(chunk) = response.chunk().await? {
            jwks.extend(chunk);
            if jwks.len() > MAX_JWKS_BYTES {
                return Err("its answer is over 1 MiB".into());
            }
        }
        Ok(jwks)
    }
}

/// What an operator needs, such as that a certificate is not trusted, is at the end of the chain.
fn causes(error: &dyn Error) -> String {
    error.source().map_or_else(|| error.to_string(), |cause| format!("{error}: {}", causes(cause)))
}
