package service

import (
	"context"
	"slices"

	"meshlock/internal/operator/control"
)

// Rules returns the tags and access rules at the node's own head.
func (s Service) Rules(ctx context.Context) (control.Rules, error) {
	return call(ctx, s, control.RulesRoute, control.None{})
}

// ListAccess gives the lines of a preview of who gains and loses access.
func ListAccess(line func(string, ...any), access []string) {
	if len(access) > 0 {
		line("Its effect on access:")
	}
	for _, sentence := range access {
		line("  %s", sentence)
	}
}

// PreviewAccess adds to a review who would gain and lose access, if its proposal can change that.
func (s Service) PreviewAccess(ctx context.Context, review *control.Review) (err error) {
	if review.ChangesAccess && !review.Done {
		review.Access, err = call(ctx, s, control.AccessPreviewRoute, review.Proposal)
	}
	return err
}

// CheckTags refuses sets of tags that the network lacks, or with which new machines would break a test of the rules.
func (s Service) CheckTags(ctx context.Context, sets ...[]string) error {
	sets = slices.DeleteFunc(slices.Clone(sets), func(tags []string) bool { return len(tags) == 0 })
	if len(sets) == 0 {
		return nil
	} else if err := s.CatchUp(ctx, s.Timeout); err != nil {
		return err
	}
	slices.SortFunc(sets, slices.Compare)
	_, err := call(ctx, s, control.CheckTagsRoute, slices.CompactFunc(sets, slices.Equal))
	return err
}
