//! The workloads' contracts: where genesis puts them, how they are called, and their compiled form.
//!
//! The sources are in `contracts/tidewater`. Each contract has one address on all chains.

use crate::workload::{Pool, Version};
use alloy_primitives::{Address, B256, Bytes, U256, address, b256, keccak256};
use alloy_sol_types::{SolValue, sol};
use serde::Deserialize;
use std::{collections::BTreeMap, sync::LazyLock};

sol! {
    #[derive(Debug)]
    struct Leg { uint256 chainId; address to; uint256 value; bytes data; }
    function run(Leg[] legs) returns (bytes[] results);

    function transfer(address to, uint256 amount) returns (bool);
    function balanceOf(address owner) returns (uint256);
    function approve(address spender, uint256 amount) returns (bool);

    function swapExactTokensForTokens(uint256 amountIn, uint256 minOut, address[] path, address to, uint256 deadline);
    function addLiquidity(
        address a, address b, uint256 maxA, uint256 maxB, uint256 minA, uint256 minB, address to, uint256 deadline
    );
    function removeLiquidity(address a, address b, uint256 shares, uint256 minA, uint256 minB, address to, uint256 deadline);
    event Sync(uint112 reserve0, uint112 reserve1);
    event Swap(
        address indexed sender, address indexed to, int256 amount0, int256 amount1, uint160 sqrtPriceX96, uint128 liquidity, int24 tick
    );

    function swapAndSettle(
        address router, address tokenIn, address tokenOut, uint256 amountIn, uint256 minOut, uint256 settleOn, bool reject
    ) returns (uint256 amountOut);
    interface IFees { function pay(bool reject); }
    struct Credit { uint256 chainId; address to; uint256 amount; }
    function pay(address token, Credit[] credits, bool reject);
    struct Market { address router; address base; address quote; }
    function rebalance(Market here, Market there, uint256[] chainIds, uint256 amount, bool reject);

    function mark(uint256 id, uint256[] chainIds, bool reject);
    function look(uint256 id, uint256 firstChainId, uint256 count) returns (uint256 marked, uint256 total);
    function burn(uint256 amount);
    function touch(uint256 slot);
    function stir(uint256 amount);
}

/// Creates every contract. Nobody has its key.
pub const DEPLOYER: Address = address!("0x0000000000000000000000000000000071de0a7e");
/// The fee tier of V3 pools, in millionths.
pub const V3_FEE: u32 = 3000;

/// The hashes of Uniswap's pool init code, from which its factories derive addresses.
const UNISWAP_V2_POOL_HASH: B256 =
    b256!("0x96e8ac4277198ff8b6f785478aa9a39f403cb768dd02cbee326c3e7da348845f");
const UNISWAP_V3_POOL_HASH: B256 =
    b256!("0xe34f199b19b2b4f47f68442619d555527d244f78a3297ea89325f843f87b8b54");

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Contract {
    PoolFactory,
    Router,
    V3Factory,
    SwapDesk,
    Settlement,
    Fees,
    Payments,
    Arbitrage,
    Probe,
    Burner,
    Vault,
    Tangle,
    /// Exists only while genesis is made.
    GenesisChains,
    /// Token 0 is the one that payments use and every pool trades.
    Token(u8),
    /// The router of the V3 pool with this index.
    V3Router(u8),
}

impl Contract {
    const FIRST_TOKEN: usize = 16;
    const FIRST_V3_ROUTER: usize = Self::FIRST_TOKEN + 256;

    /// The deployer's nonce when it creates the contract.
    pub(crate) fn nonce(self) -> usize {
        match self {
            Self::PoolFactory => 0,
            Self::Router => 1,
            Self::V3Factory => 2,
            Self::SwapDesk => 3,
            Self::Settlement => 4,
            Self::Fees => 5,
            Self::Payments => 6,
            Self::Arbitrage => 7,
            Self::Probe => 8,
            Self::Burner => 9,
            Self::Vault => 10,
            Self::Tangle => 11,
            Self::GenesisChains => 12,
            Self::Token(number) => Self::FIRST_TOKEN + usize::from(number),
            Self::V3Router(index) => Self::FIRST_V3_ROUTER + usize::from(index),
        }
    }

    pub fn address(self) -> Address {
        static ADDRESSES: LazyLock<Vec<Address>> = LazyLock::new(|| {
            (0..=Contract::V3Router(u8::MAX).nonce()).map(|nonce| DEPLOYER.create(nonce as u64)).collect()
        });
        ADDRESSES[self.nonce()]
    }
}

/// The deployer's nonce when it creates a workload's own contract. The name alone decides it, and so the address.
pub(crate) fn own_nonce(name: &str) -> u64 {
    let hash = U256::from_be_bytes(keccak256(name).0).wrapping_to::<u64>();
    1 << 62 | hash >> 2
}

pub fn own_address(name: &str) -> Address {
    DEPLOYER.create(own_nonce(name))
}

impl Pool {
    pub fn market(&self) -> Market {
        let router = match self.version {
            Version::V2 => Contract::Router,
            Version::V3 => Contract::V3Router(self.index),
        };
        let (base, quote) = (Contract::Token(0).address(), Contract::Token(self.index + 1).address());
        Market { router: router.address(), base, quote }
    }

    pub fn address(&self, uniswap: bool) -> Address {
        static EMBEDDED_HASH: LazyLock<B256> = LazyLock::new(|| keccak256(init_code("Pool")));
        let Market { base, quote, .. } = self.market();
        let (token0, token1) = (base.min(quote), base.max(quote));
        match self.version {
            Version::V2 => {
                let code_hash = if uniswap { UNISWAP_V2_POOL_HASH } else { *EMBEDDED_HASH };
                let salt = keccak256((token0, token1).abi_encode_packed());
                Contract::PoolFactory.address().create2(salt, code_hash)
            }
            Version::V3 => {
                let salt = keccak256((token0, token1, V3_FEE).abi_encode());
                Contract::V3Factory.address().create2(salt, UNISWAP_V3_POOL_HASH)
            }
        }
    }
}

/// A compiled contract, as solc's users commonly store it.
#[derive(Deserialize)]
pub(crate) struct Artifact {
    pub bytecode: Bytes,
}

/// The init code of one of the project's own contracts.
pub(crate) fn init_code(name: &str) -> &'static [u8] {
    static COMPILED: LazyLock<BTreeMap<String, Artifact>> = LazyLock::new(|| {
        serde_json::from_str(include_str!("../../../contracts/tidewater/compiled.json"))
            .expect("the embedded contracts are well formed")
    });
    &COMPILED[name].bytecode
}

fn mapping_slot(key: Address, mapping: U256) -> U256 {
    keccak256(key.into_word().concat_const::<32, 64>(mapping.into())).into()
}

/// Where a token, or a pool's share token, keeps a balance. Uniswap V2's pairs have the same layout.
pub fn balance_slot(owner: Address) -> U256 {
    mapping_slot(owner, U256::ONE)
}

pub fn allowance_slot(owner: Address, spender: Address) -> U256 {
    mapping_slot(spender, mapping_slot(owner, U256::from(2)))
}
