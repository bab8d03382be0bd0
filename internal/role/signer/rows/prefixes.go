package rows

// The prefixes of the rows that this package stores. Losing any of them is safe.
//
// Package vote has "Sv", "SV", "Sw" and "Sz", and package admit "Se" and "SU". Earlier releases have used
// "SA", "SB", "SD", "SM", "SN", "SP", "SR", "ST", "Sb", "Sd", "Sf", "Si", "Sk", "Sm", "Sn", "Sr", "St", "Su" and "Sx".
const (
	Proposals = "Sp" // by digest: a proposal that is held
	Concluded = "SC" // by number: one that the log has lately settled
	Proposers = "So" // by digest: the signer that proposed it
	CutOffs   = "Sc" // by signer and approver: the cut-off of a removal that was voided
	Doubts    = "SQ" // by identity: a machine that is in, or out, against an operator's order
	Lapses    = "SL" // by machine: one that the signer has blocked alone, and that the log has yet to
	Seen      = "SH" // by first slot: what the signer has seen of some machines
	Sponsors  = "SI" // by the same: the machines that last spoke for those
	Expired   = "SX" // how many machines of each depot were lately suspended as idle
	Swept     = "SY" // by its name: a stolen signer's removal that has left nothing over
	Reasons   = "SW" // by digest: a reason that the log may lack
)
