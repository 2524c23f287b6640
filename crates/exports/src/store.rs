//! One network's exports, at an archive's kind of URL.
//!
//! | Object under `exports/` | Holds |
//! |---|---|
//! | `genesis.json`, `population.json` | the files of those names |
//! | `params.json` | the network's parameters. It is written after those |
//! | `owner.json` | the [`Owner`], or `{}` if the operator gives the store to the next publisher |
//! | `slots/<slot>` | a final record, its roots, its witnesses and a publisher's signature, in an [envelope](crate::envelope) |
//! | `given-up/<slot>-<record>` | what `slots/<slot>` held until a restore or a vouch gave that record up. Nothing reads it |
//! | `first/<slot>` | nothing. The highest names the first slot that is kept, and is written before any below it is deleted |

use crate::{
    Error, Result, envelope, in_thread,
    owner::{Claim, Owner},
};
use alloy_primitives::{Address, B256, Signature};
use backon::{ConstantBuilder, Retryable};
use bytes::Bytes;
use flotilla_archive::{ArchiveError, Folder, S3Keys};
use flotilla_protocol::{
    Chain, MAX_CHAINS, Params, Record, Slot,
    codec::{self, DecodeError},
    recover_signer,
};
use flotilla_verifier::{Export, RootPair, Trusted};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

const PARAMS: &str = "exports/params.json";
const GENESIS: &str = "exports/genesis.json";
const POPULATION: &str = "exports/population.json";
const OWNER: &str = "exports/owner.json";
const SLOTS: &str = "exports/slots";
const GIVEN_UP: &str = "exports/given-up";
const FIRST: &str = "exports/first";
/// Publishers write each name together, and R2 and GCS take one write a second to it.
const SAME_NAME_PAUSE: Duration = Duration::from_millis(1_100);

type Stored = (BTreeMap<Chain, RootPair>, Record, BTreeMap<Chain, Vec<Bytes>>, Bytes);

/// Cheap to clone.
#[derive(Clone)]
pub struct Exports {
    folder: Arc<Folder>,
    pub params: Params,
    sign: Option<Arc<dyn Fn(B256) -> Signature + Send + Sync>>,
    /// With none, it gives whatever is whole.
    publishers: Vec<Address>,
}

pub struct Published {
    pub export: Export,
    /// Who has signed that its record is final, and so all before it.
    pub publisher: Option<Address>,
}

fn finality_digest(record: &Record) -> B256 {
    codec::digest("final record", &record.header.hash())
}

#[derive(Clone)]
pub struct GenesisFiles {
    pub genesis: Bytes,
    pub population: Bytes,
}

fn name_in(folder: &str, slot: Slot) -> String {
    format!("{folder}/{slot:012}")
}

/// Those in one of its objects, if it has that.
pub async fn params_in(folder: &Folder, name: &str) -> Result<Option<Params>> {
    let parse = |bytes: Bytes| {
        let params = serde_json::from_slice::<Params>(&bytes).ok();
        params.filter(|it| (1..=MAX_CHAINS).contains(&it.chains)).ok_or(Error::Damaged(name.into()))
    };
    folder.find(name).await?.map(parse).transpose()
}

impl Exports {
    /// Those of a network that the caller knows. It contacts nothing.
    pub fn of(url: &str, keys: Option<S3Keys>, params: Params) -> Result<Self> {
        Ok(Self { folder: Folder::open(url, keys)?.into(), params, sign: None, publishers: Vec::new() })
    }

    /// Takes the store's word for which network it has.
    pub async fn open(url: &str, keys: Option<S3Keys>) -> Result<Self> {
        let folder = Folder::open(url, keys)?;
        let params =
            params_in(&folder, PARAMS).await?.ok_or_else(|| Error::NoExports(folder.name().into()))?;
        Ok(Self { folder: folder.into(), params, sign: None, publishers: Vec::new() })
    }

    /// Signs what it stores.
    pub fn signing(self, sign: impl Fn(B256) -> Signature + Send + Sync + 'static) -> Self {
        Self { sign: Some(Arc::new(sign)), ..self }
    }

    /// Gives no export that none of these has signed.
    pub fn believing(self, publishers: Vec<Address>) -> Self {
        Self { publishers, ..self }
    }

    /// Whether a publisher has begun here. Fails if it was another network's.
    pub async fn has_begun(&self) -> Result<bool> {
        match params_in(&self.folder, PARAMS).await? {
            Some(params) if params != self.params => Err(Error::OtherNetwork(self.folder.name().into())),
            params => Ok(params.is_some()),
        }
    }

    /// Writes what is not a slot. `first` counts only in a new store.
    pub async fn begin(&self, files: GenesisFiles, first: Slot) -> Result<()> {
        if !self.has_begun().await? && self.slots().await?.is_empty() {
            self.keep_from(first).await?;
        }
        self.folder.put(GENESIS, files.genesis).await?;
        self.folder.put(POPULATION, files.population).await?;
        let params = serde_json::to_vec_pretty(&self.params).expect("parameters serialise");
        Ok(self.folder.put(PARAMS, params.into()).await?)
    }

    /// Fails if the store is another copy's.
    pub(crate) async fn claim_of(&self, owner: &mut Owner) -> Result<Claim> {
        let Some(bytes) = self.folder.find(OWNER).await? else { return Ok(Claim::Unproven) };
        if bytes.trim_ascii() == b"{}" {
            return Ok(Claim::Heir);
        }
        let earlier = serde_json::from_slice(&bytes).or(Err(Error::Damaged(OWNER.into())))?;
        owner.claim_from(earlier).ok_or_else(|| Error::OtherOwner(self.name().into()))
    }

    pub(crate) async fn put_owner(&self, owner: &Owner) -> Result<()> {
        Ok(self.folder.put(OWNER, serde_json::to_vec_pretty(owner).expect("it serialises").into()).await?)
    }

    /// They are not checked.
    pub async fn genesis_files(&self) -> Result<GenesisFiles> {
        let (genesis, population) = tokio::try_join!(self.folder.get(GENESIS), self.folder.get(POPULATION))?;
        Ok(GenesisFiles { genesis, population })
    }

    /// `None` only if the store says that it has none. It is not verified.
    pub async fn get(&self, slot: Slot) -> Result<Option<Export>> {
        Ok(self.published(slot).await?.map(|it| it.export))
    }

    pub(crate) async fn published(&self, slot: Slot) -> Result<Option<Published>> {
        let name = name_in(SLOTS, slot);
        let Some(bytes) = self.folder.find(&name).await? else { return Ok(None) };
        match in_thread(move || envelope::unwrap::<Stored>(&bytes)).await? {
            Some(Ok((roots, record, witnesses, signature))) if record.header.slot() == slot => {
                let signature = Signature::from_raw(&signature).ok();
                let publisher = signature.and_then(|it| recover_signer(&it, finality_digest(&record)));
                if !self.publishers.is_empty() && !publisher.is_some_and(|it| self.publishers.contains(&it)) {
                    return Err(Error::Unsigned(
                        name,
                        publisher.map_or("nobody".into(), |it| it.to_string()),
                    ));
                }
                let trusted = Trusted::new(&record, self.params.clone(), roots);
                Ok(Some(Published { export: Export { trusted, record, witnesses }, publisher }))
            }
            Some(Err(cause @ DecodeError::Version(_))) => Err(Error::Format(name, cause)),
            _ => Err(Error::Damaged(name)),
        }
    }

    pub async fn put(&self, export: Export) -> Result<()> {
        let signature = self.sign.as_ref().map(|sign| sign(finality_digest(&export.record)).as_bytes());
        let signature = signature.map_or(Bytes::new(), |it| Bytes::copy_from_slice(&it));
        self.write(&name_in(SLOTS, export.trusted.slot), export, signature).await
    }

    async fn write(
        &self,
        name: &str,
        Export { trusted, record, witnesses }: Export,
        signature: Bytes,
    ) -> Result<()> {
        let stored: Stored = (trusted.roots, record, witnesses, signature);
        let bytes = Bytes::from(in_thread(move || envelope::wrap(&stored)).await?);
        let put = || self.folder.put(name, bytes.clone());
        let tries = ConstantBuilder::new().with_delay(SAME_NAME_PAUSE).with_max_times(2);
        Ok(put.retry(tries).sleep(tokio::time::sleep).when(ArchiveError::may_pass).await?)
    }

    /// Frees its slot's name. It may be the last copy of a record that was once final, so its bytes stay, unsigned.
    pub(crate) async fn set_aside(&self, export: Export) -> Result<()> {
        let Trusted { slot, record_hash, .. } = export.trusted;
        self.write(&format!("{}-{record_hash:x}", name_in(GIVEN_UP, slot)), export, Bytes::new()).await?;
        self.delete(slot).await
    }

    pub async fn delete(&self, slot: Slot) -> Result<()> {
        self.remove(SLOTS, slot).await
    }

    /// Another publisher may have removed it first.
    async fn remove(&self, folder: &str, slot: Slot) -> Result<()> {
        match self.folder.delete(&name_in(folder, slot)).await {
            Err(error) if error.is_not_found() => Ok(()),
            outcome => Ok(outcome?),
        }
    }

    async fn numbers_in(&self, folder: &str) -> Result<BTreeSet<Slot>> {
        Ok(self.folder.list(folder).await?.objects.iter().filter_map(|name| name.parse().ok()).collect())
    }

    /// Every slot that has an object.
    pub async fn slots(&self) -> Result<BTreeSet<Slot>> {
        self.numbers_in(SLOTS).await
    }

    /// The first slot that is kept.
    pub async fn first(&self) -> Result<Slot> {
        Ok(self.numbers_in(FIRST).await?.pop_last().unwrap_or(0).max(1))
    }

    /// The first slot never falls.
    pub(crate) async fn keep_from(&self, first: Slot) -> Result<()> {
        self.folder.put(&name_in(FIRST, first), "\n".into()).await?;
        for &older in self.numbers_in(FIRST).await?.range(..first) {
            self.remove(FIRST, older).await?;
        }
        Ok(())
    }

    pub(crate) fn name(&self) -> &str {
        self.folder.name()
    }

    pub(crate) fn number(&self, slot: Slot) -> u64 {
        self.params.first_block.number(slot)
    }
}
