//! The rules of `[wallet]` that need no state.

use anyhow::{Context, Result, ensure};
use bitcoin::Script;
use nestsig_proto::v1::ApproveRequest;

use super::Details;
use super::transaction::VerifiedTransaction;
use crate::policy::Policy;
use crate::state::{Operation, UnlistedOutput, WalletSpend};

pub(super) fn inspect_spend(
    policy: &Policy,
    request: &ApproveRequest,
    output_key: &[u8; 32],
    details: &mut Details,
) -> Result<Operation> {
    let transaction =
        VerifiedTransaction::from_policy_data(&request.message, &request.policy_data)?;
    let wallet = policy.wallet.as_ref().context("the configuration has no [wallet]")?;
    // The signature is valid only for an input with `output_key`, so funds that return to it have
    // not moved. Another input's script is no evidence: the client could add an input of its own.
    let is_change = |script: &Script| {
        (script.is_p2tr() && script.as_bytes().ends_with(output_key))
            || wallet.change.contains_script(script)
    };
    let fee_sat = transaction.fee_sat;
    (details.kind, details.fee_sat) = (Some("wallet"), Some(fee_sat));
    details.txid = transaction.txid.map(|txid| txid.to_string());
    details.set_outputs(policy, &transaction.outputs, is_change);

    let max_fee_rate = wallet.config.max_fee_rate;
    let max_fee_sat = transaction.compute_fee(max_fee_rate);
    ensure!(
        fee_sat <= max_fee_sat,
        "wallet.max_fee_rate: {max_fee_rate} sat/vB allows a fee of {max_fee_sat} sat, got {fee_sat}"
    );
    let (mut change_sat, mut spent_sat, mut unlisted_outputs) = (0, fee_sat, Vec::new());
    for (index, output) in transaction.outputs.iter().enumerate() {
        let script = &output.script_pubkey;
        if is_change(script) {
            change_sat += output.value.to_sat();
        } else if wallet.allowed_destinations.iter().all(|list| list.contains_script(script)) {
            spent_sat += output.value.to_sat();
        } else {
            unlisted_outputs
                .push(UnlistedOutput { index, coin: transaction.get_output_coin(index) });
        }
    }
    let VerifiedTransaction { id, inputs, .. } = transaction;
    Ok(Operation::Wallet(WalletSpend { id, inputs, change_sat, spent_sat, unlisted_outputs }))
}
