package daemon

import "meshlock/internal/edge/home"

// CheckConfig says why no host could start a role with these settings, if so. Every start goes by it.
func CheckConfig(dir home.Dir, config home.Config) error {
	if config.Role == home.Agent {
		if err := CheckAgentConfig(dir, config); err != nil {
			return err
		}
	}
	return config.CheckBindings()
}
