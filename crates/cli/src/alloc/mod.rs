//! The files of `--alloc`: geth's `alloc`, alone or inside a genesis file, or a state dump of geth or anvil.

use crate::files;
use alloy_consensus::{
    TrieAccount,
    proofs::{state_root_unhashed, storage_root_unhashed},
};
use alloy_primitives::{Address, B256, Bytes, U64, U256, keccak256};
use anyhow::{Context, Result, anyhow, bail, ensure};
use flotilla_import::{
    checks::{Forbidden, check_code, published},
    fields::{Balance, HexWord, Holder, holds_accounts, is_ambiguous},
};
use flotilla_protocol::{
    Chain, Params, SYSTEM_ADDRESS,
    genesis::{Alloc, Genesis, GenesisAccount},
};
use serde::{Deserialize, de::IgnoredAny};
use serde_json::value::RawValue;
use std::{collections::BTreeMap, path::Path};

/// A misspelt key is refused, since the account would silently lose that field.
#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Listed {
    balance: Balance,
    nonce: Option<U64>,
    code: Option<Bytes>,
    storage: Option<BTreeMap<HexWord, HexWord>>,
    /// A dump's hashes of the two, which show whether it left them out.
    #[serde(rename = "codeHash")]
    code_hash: Option<B256>,
    root: Option<B256>,
    /// Other clients' files have these notes.
    #[serde(rename = "comment")]
    _comment: IgnoredAny,
    #[serde(rename = "privateKey", alias = "secretKey")]
    _key: IgnoredAny,
    #[serde(rename = "address")]
    _address: IgnoredAny,
    #[serde(rename = "key")]
    _path: IgnoredAny,
}

/// An account's storage, as it is written.
#[derive(Deserialize)]
struct Spelt {
    storage: Option<BTreeMap<String, String>>,
}

impl Spelt {
    fn ambiguous(&self) -> Option<&String> {
        let mut words = self.storage.iter().flatten().flat_map(|(slot, word)| [slot, word]);
        words.find(|word| is_ambiguous(word))
    }
}

impl Listed {
    fn into_account(self) -> Result<GenesisAccount> {
        let Self { balance, nonce, code, storage, code_hash, root, .. } = self;
        let storage: BTreeMap<_, _> =
            storage.into_iter().flatten().map(|(slot, word)| (slot.0, word.0)).collect();
        let code = code.unwrap_or_default();
        ensure!(
            code_hash.is_none_or(|hash| hash == keccak256(&code)),
            "`code` does not have the `codeHash`: dump the code too"
        );
        ensure!(
            root.is_none_or(|root| root == storage_root(&storage)),
            "`storage` does not have the `root`: dump the storage too, all of it"
        );
        Ok(GenesisAccount { balance: balance.0, nonce: nonce.unwrap_or_default(), code, storage })
    }
}

fn storage_root(storage: &BTreeMap<U256, U256>) -> B256 {
    storage_root_unhashed(
        storage.iter().filter(|(_, word)| !word.is_zero()).map(|(&slot, &word)| (slot.into(), word)),
    )
}

/// Ethereum's root of these accounts.
pub fn state_root(accounts: &Alloc) -> B256 {
    state_root_unhashed(accounts.iter().map(
        |(&address, GenesisAccount { balance, nonce, code, storage })| {
            (
                address,
                TrieAccount {
                    nonce: nonce.to(),
                    balance: *balance,
                    storage_root: storage_root(storage),
                    code_hash: keccak256(code),
                },
            )
        },
    ))
}

/// How far the chain had come from which a file's accounts were taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Height {
    /// They are no dump, or have no storage in which to keep a block's number.
    Irrelevant,
    Block(u64),
    Unknown,
}

/// Adds the accounts of one `[CHAIN=]FILE`.
pub fn add(genesis: &mut Genesis, argument: &str, params: &Params, is_test_network: bool) -> Result<Height> {
    let chains = params.chains;
    let (accounts, path) = match argument.split_once('=') {
        Some((number, path)) if number.bytes().all(|byte| byte.is_ascii_digit()) => {
            let chain = number.parse().ok().filter(|chain: &Chain| chain.number() <= chains);
            let chain = chain.with_context(|| format!("--alloc {argument}: the chains are 1 to {chains}"))?;
            (genesis.chain_alloc.entry(chain).or_default(), path)
        }
        _ => (&mut genesis.alloc, argument),
    };
    let (listed, height) =
        parse(&files::read_json::<Box<RawValue>>(Path::new(path))?).with_context(|| path.to_owned())?;
    listed
        .iter()
        .try_for_each(|(&address, account)| check_code(address, &account.code, Some(params.chain_ids)))
        .with_context(|| path.to_owned())?;
    if !is_test_network {
        let funded =
            published().filter(|address| listed.get(address).is_some_and(|it| !it.balance.is_zero()));
        refuse_published(funded, "Remove those accounts").with_context(|| path.to_owned())?;
    }
    accounts.extend(listed);
    genesis.validate().with_context(|| path.to_owned())?;
    Ok(height)
}

pub fn refuse_published(funded: impl Iterator<Item = Address>, remedy: &str) -> Result<()> {
    let funded = Vec::from_iter(funded.map(|address| address.to_string()));
    ensure!(
        funded.is_empty(),
        "anyone can spend the coin of {}, whose keys are published. {remedy}, or add --dev-accounts to make a test network",
        funded.join(", ")
    );
    Ok(())
}

/// A second list is refused, since one of the two would be lost.
#[derive(Deserialize)]
struct Wrapper<'a> {
    #[serde(borrow, alias = "accounts")]
    alloc: Option<&'a RawValue>,
    /// A network's own `genesis.json` has this.
    #[serde(rename = "chainAlloc", alias = "chain_alloc")]
    by_chain: Option<BTreeMap<String, BTreeMap<String, IgnoredAny>>>,
    /// Geth's dumps have their state root,
    root: Option<B256>,
    /// and anvil's their block.
    block: Option<DumpedBlock>,
}

#[derive(Deserialize)]
struct DumpedBlock {
    number: U64,
}

/// Keys are parsed as they are read, so that the last listing wins however it is spelt.
fn parse(file: &RawValue) -> Result<(Alloc, Height)> {
    const SHAPE: &str = "expected a JSON object of accounts by address, alone or under `alloc` or `accounts`";
    let top: BTreeMap<String, &RawValue> = serde_json::from_str(file.get()).context(SHAPE)?;
    ensure!(
        top.get("next").is_none_or(|next| next.get() == "null"),
        "this dump is one page of several: it has a `next`"
    );
    let Wrapper { alloc, by_chain, root, block } = serde_path_to_error::deserialize(file)?;
    ensure!(
        by_chain.iter().flatten().all(|(_, accounts)| accounts.is_empty()),
        "`chainAlloc` is not read: remove it, and give each chain's accounts as CHAIN=FILE"
    );
    if let Some(stray) = top.keys().find(|key| alloc.is_some() && holds_accounts(key)) {
        bail!("{stray} is beside `alloc` or `accounts`, not under it");
    }
    let accounts = alloc.unwrap_or(file).get();
    ensure!(accounts.starts_with('{'), SHAPE);
    let account = |(Holder(address), fields): (Holder, &RawValue)| {
        ensure!(address != SYSTEM_ADDRESS, Forbidden::System);
        let listed: Listed =
            serde_path_to_error::deserialize(fields).map_err(|error| anyhow!("{address}.{error}"))?;
        // A dump's `root` shows that its words were read rightly.
        if let Some(word) = Spelt::deserialize(fields)?.ambiguous().filter(|_| listed.root.is_none()) {
            bail!("{address}.storage: {word:?} could be decimal or hex. Write it as hex, with 0x");
        }
        Ok((address, listed.into_account().map_err(|error| anyhow!("{address}: {error}"))?))
    };
    let accounts: Alloc =
        serde_json::from_str::<BTreeMap<_, _>>(accounts)?.into_iter().map(account).collect::<Result<_>>()?;
    ensure!(
        root.is_none_or(|root| root == state_root(&accounts)),
        "the accounts do not have the dump's state `root`, so some are missing or changed. Geth leaves out those whose \
         preimages it lacks. If you edited the dump, remove its `root`"
    );
    let may_hold_numbers = top.contains_key("accounts") && accounts.values().any(|it| !it.storage.is_empty());
    let height = match block {
        _ if !may_hold_numbers => Height::Irrelevant,
        Some(block) => Height::Block(block.number.to()),
        None => Height::Unknown,
    };
    Ok((accounts, height))
}

#[cfg(test)]
mod tests;
